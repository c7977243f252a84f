// Changes the page in place. An element that stays keeps its focus, its scrolling, and a click that has begun on it.

// Elements of one key are matched in their order. A link only ever becomes a link to the same place.
const keyOf = (node) => `${node.nodeName} ${node.getAttribute?.("data-key") ?? node.getAttribute?.("href") ?? ""}`;

function patchNode(old, wanted) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== wanted.data) old.data = wanted.data;
    return;
  }
  for (const name of old.getAttributeNames()) {
    // Whether a <details> is open is the reader's choice.
    if (name !== "open" && !wanted.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (old.getAttribute(name) === value) continue;
    // The content security policy forbids a style as an attribute.
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  patchChildren(old, [...wanted.childNodes]);
}

function patchChildren(parent, wanted) {
  const unused = new Map();
  for (const old of [...parent.childNodes].reverse()) {
    if (!unused.has(keyOf(old))) unused.set(keyOf(old), []);
    unused.get(keyOf(old)).push(old);
  }
  const children = wanted.map((node) => {
    const old = unused.get(keyOf(node))?.pop();
    if (old) patchNode(old, node);
    return old ?? node;
  });
  for (const old of [...unused.values()].flat()) old.remove();
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

export function patch(element, wanted) {
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  patchChildren(element, wanted);
  if (!focused || focused === document.activeElement) return;
  // It has moved, or is gone. In that case Tab goes on from its panel, and not from the top of the page.
  if (!focused.isConnected) element.tabIndex = -1;
  (focused.isConnected ? focused : element).focus({ preventScroll: true });
}
