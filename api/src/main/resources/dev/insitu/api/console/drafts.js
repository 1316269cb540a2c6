// Unsaved texts, of rules and of comments. They outlast a reload and their tab, and no tab erases another's.
//
// A draft has its `text`, and the `base` text that it began as. A rule's also has the `etag` and `shadowTag` that the rule then had.
// Local storage has all drafts, each under a key of its own. A tab's session storage has a copy of the one
// that it holds for each name, with which it puts back what another tab has overwritten.

export const drafts = draftsUnder("draft/");
export const commentDrafts = draftsUnder("comment draft/");

function draftsUnder(prefix) {
  const keysIn = (storage) => Object.keys(storage).filter((key) => key.startsWith(prefix)).sort();
  const nameIn = (key) => key.split("/")[1];
  const newKey = (name) => `${prefix}${name}/${Date.now()}-${crypto.getRandomValues(new Uint32Array(1))}`;
  const hold = (name, key) => sessionStorage.setItem(prefix + name, JSON.stringify(key ? { key, json: localStorage.getItem(key) } : {}));
  const isIntact = ({ key, json }) => key !== undefined && localStorage.getItem(key) === json;

  /** A tab that has never had this name open takes up the draft that was begun last. */
  function held(name) {
    const own = JSON.parse(sessionStorage.getItem(prefix + name));
    const key = keysIn(localStorage).findLast((one) => nameIn(one) === name);
    return own ?? (key ? { key, json: localStorage.getItem(key) } : {});
  }

  const drafts = {
    get: (name) => JSON.parse(held(name).json ?? null),

    /** An unchanged text is no draft. */
    keep(name, draft) {
      if (draft.text === draft.base) return this.drop(name);
      const key = isIntact(held(name)) ? held(name).key : newKey(name);
      localStorage.setItem(key, JSON.stringify(draft));
      hold(name, key);
    },

    drop(name) {
      if (isIntact(held(name))) localStorage.removeItem(held(name).key);
      hold(name);
    },

    /** Keeps one that this tab does not hold. */
    add: (name, draft) => localStorage.setItem(newKey(name), JSON.stringify(draft)),

    /** Makes room for another text under this name. The draft stays among `all`. */
    setAside: (name) => hold(name),

    /** Those of all tabs. `take` makes one this tab's draft under its name. */
    all: () => keysIn(localStorage).map((key) => ({
      ...JSON.parse(localStorage.getItem(key)),
      key,
      name: nameIn(key),
      isHeld: held(nameIn(key)).key === key,
      take: () => hold(nameIn(key), key),
    })),
  };

  function putBackOverwritten() {
    for (const name of keysIn(sessionStorage).map(nameIn)) {
      if (drafts.get(name) && !isIntact(held(name))) drafts.keep(name, drafts.get(name));
    }
  }

  addEventListener("storage", putBackOverwritten);
  putBackOverwritten();
  return drafts;
}
