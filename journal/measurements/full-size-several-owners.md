# The production load with several query owners

**Question.** [A short burst](full-size-short-burst.md) was accepted whole, but its searches saturated their one owner. With six owners, do the searches of 3,700,000 lines/s finish, does
the burst hold for five minutes, and is every count exact at the end?
