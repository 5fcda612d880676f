// Applies a new rendering to the page. Nodes are reused, which keeps scroll offsets, tooltips and selected text.

/** Nodes with the same identity correspond in their order. An element that can move needs a `data-key`. */
function getIdentity(node: Node): string {
  return `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.key ?? "") : ""}`;
}

function updateNode(node: Node, source: Node): void {
  if (!(node instanceof Element && source instanceof Element)) {
    // An assignment would end the selection of a text that has not changed.
    if (node.nodeValue !== source.nodeValue) node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes)
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  updateChildren(node, [...source.childNodes]);
}

/** Makes the children of `parent` equal to `sources`, which it consumes. */
export function updateChildren(parent: Element, sources: Node[]): void {
  const unusedNodes = new Map<string, ChildNode[]>();
  for (const node of parent.childNodes) {
    const identity = getIdentity(node);
    unusedNodes.set(identity, [...(unusedNodes.get(identity) ?? []), node]);
  }
  const nodes = sources.map((source) => {
    const node = unusedNodes.get(getIdentity(source))?.shift();
    if (node) updateNode(node, source);
    return node ?? source;
  });
  for (const node of [...unusedNodes.values()].flat()) node.remove();
  let nextNode = parent.firstChild;
  for (const node of nodes) {
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}

export function setKey(key: string, element: HTMLElement): HTMLElement {
  element.dataset.key = key;
  return element;
}
