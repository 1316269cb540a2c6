// The console's pages, in the order of the menu. The first is the start page.
//
// A page has a `name`, which is its place in the address, and a `title` if it is in the menu.
// `start(main, { streams, tables })` is called once after the sign-in, with the page's own element.
// `open(params)` is called whenever the address leads to the page.

import { casePage } from "./case.js";
import { casesPage } from "./cases.js";
import { alertPage } from "./evidence.js";
import { investigatePage } from "./investigate.js";
import { listsPage } from "./lists.js";
import { rulesPage } from "./editor.js";
import { searchPage } from "./search.js";
import { tablesPage } from "./tables.js";
import { watchPage } from "./watch.js";

export const pages = [watchPage, casesPage, casePage, searchPage, alertPage, investigatePage, rulesPage, listsPage, tablesPage];
