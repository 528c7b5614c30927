import { getElement, reportFailure } from "./dom.js";

/** Keeps the elements of fetchContent in a view while the page is visible, until signal is aborted. Old ones are removed. */
export async function pollView(view, interval, signal, fetchContent) {
  const [container, errorElement] = [getElement(view), getElement(`${view}-error`)];
  const showContent = async () => {
    const content = await fetchContent().catch((error) => {
      if (!signal.aborted) container.replaceChildren();
      throw error;
    });
    errorElement.textContent = "";
    const { href } = container.contains(document.activeElement) ? document.activeElement : {};
    const listLinks = () => [...container.querySelectorAll("a")].filter((link) => link.href === href);
    const focusedIndex = listLinks().indexOf(document.activeElement);
    container.replaceChildren(...content);
    (listLinks()[focusedIndex] ?? listLinks()[0])?.focus({ preventScroll: true });
  };
  container.replaceChildren();
  errorElement.textContent = "";
  while (!signal.aborted) {
    if (document.hidden) container.replaceChildren();
    else await reportFailure(errorElement, showContent);
    const { promise, resolve } = Promise.withResolvers();
    setTimeout(resolve, interval);
    document.addEventListener("visibilitychange", resolve);
    await promise;
    document.removeEventListener("visibilitychange", resolve);
  }
}
