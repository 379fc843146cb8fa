# Bug: the status page fetches every collection at each refresh

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
With 10,000 collections, the page fetches 7.9 MB a refresh and is 743,000 pixels tall. `tidegate status` prints 20,009 lines.

**Cause.** `status.js` polls all of `/v1/status` and `/metrics`, with a pause of 1 s. Neither has paging, and
[the latter stalls searches](metrics-scrape-stalls-searches.md).

**Fix.** The page fetches 100 indexes with `index_offset` and `index_limit`, and `/metrics?collections=false`.
`tidegate status` prints 100 indexes. The node still lists all indexes before it cuts the page out.

**Test.** `test_page_fetches_one_page_of_indexes`, in Chromium. It replaces a script that took the paths from string
literals in `status.js`, and requires that no response names a collection of another page.
