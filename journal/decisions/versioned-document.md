# One versioned document

## Problem

The catalog, the ring and the settings each detected a rollback with a marker of their own: three update loops and three hash checks.
Rules and usage would have needed two more.

## Options

- **One stored marker format.** It needs a migration of three released formats, and gains nothing for users.
- **A marker interface that each package implements.** The hash history and its checks would stay in each package.
- **One marker type in memory, with a payload and a codec for each package.** Chosen.

`document.VersionedWithPayload` has the catalog's rules, which were the strictest. `document.Versioned` is the case without a payload.

Three differences remain, because repairs depend on them. The ring reads its marker first, and a repair needs an outdated ring as well
as the verdict. A registration marks its generation and start token, since a stop rewrites it. The settings replace a corrupt marker, since their
pages are evidence too. These call `CheckSnapshot`, `MarkSnapshot` and `RaiseMarker` instead of `ReadVerified`.
