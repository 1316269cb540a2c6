// The editor's unsaved texts, one for each rule and one for a new rule. They outlast a reload.
//
// A draft has its `text`, the `base` text that it began as, and the `etag` of that base if it was a rule's.

const keyOf = (name) => `draft/${name}`;

export const drafts = {
  get: (name) => JSON.parse(localStorage.getItem(keyOf(name))),

  /** An unchanged text is no draft. */
  keep(name, draft) {
    if (draft.text === draft.base) this.drop(name);
    else localStorage.setItem(keyOf(name), JSON.stringify(draft));
  },

  drop: (name) => localStorage.removeItem(keyOf(name)),
};
