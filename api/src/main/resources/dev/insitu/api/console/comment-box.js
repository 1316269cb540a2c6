// The box in which a case's comment is typed. It takes text at all times, also while its card is busy.

import { me } from "./api.js";
import { html } from "./dom.js";
import { commentDrafts } from "./drafts.js";
import { unconfirmed } from "./verdicts.js";

const commentBoxIn = (card) => card.querySelector("textarea");

// The drafts that this page has shown. Another tab's text must not turn up in a box that was empty.
const shown = new Set();

const emptyBox = () => html("textarea", { name: "comment", "aria-label": "Comment", placeholder: "A comment, by itself or with a verdict" });

/** A card that shows no case yet gets a box for the one that it will show. */
export const beginComment = (card) => (commentBoxIn(card) ?? card.appendChild(emptyBox())).focus();

/** For a card that turns to another case. What is typed from now on goes to that one. */
export function releaseCommentBox(card) {
  const box = commentBoxIn(card);
  if (box?.oninput) Object.assign(box, { oninput: null, value: "" });
}

/** Its draft ends once the history shows that it was saved, even if no answer said so. */
export function commentBox(card, path, { id, opened_at }, history) {
  const [name, sentKey] = [`${id} ${opened_at} ${encodeURIComponent(me.user)}`, `sent comment/${id}`];
  const box = emptyBox();
  const draft = () => commentDrafts.get(name)?.text ?? "";
  const keep = (text) => commentDrafts.keep(name, { text, base: "" });
  const isAmong = (edits, text) => edits.some(({ by, comment }) => by === me.user && comment === text.trim());
  const forgetSent = (comment) => [sentKey, unconfirmed(path, { comment })].forEach((key) => sessionStorage.removeItem(key));

  const sent = JSON.parse(sessionStorage.getItem(sentKey));
  if (sent && isAmong(history.slice(sent.edits), sent.comment)) {
    if (draft().trim() === sent.comment) keep("");
    forgetSent(sent.comment);
  }
  if (!draft() && !shown.has(name)) commentDrafts.all().findLast((other) => other.name === name && !isAmong(history, other.text))?.take();
  shown.add(name);

  const earlier = commentBoxIn(card);
  if (earlier?.value && !earlier.oninput) keep([draft(), earlier.value].filter(Boolean).join("\n"));
  box.value = draft();
  box.oninput = () => keep(box.value);

  return {
    box,
    noteSent: (comment) => sessionStorage.setItem(sentKey, JSON.stringify({ comment, edits: history.length })),
    /** What was typed on while the comment was on its way stays. */
    noteSaved(comment) {
      const text = draft().trimStart();
      if (text.startsWith(comment)) keep(text.slice(comment.length).trimStart());
      if (box.oninput) box.value = draft();
      forgetSent(comment);
    },
  };
}
