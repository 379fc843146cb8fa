# Bug: recall was 0.82 in a topic that had lost 90% of its rows

An independent tester (a model) once saw 0.92. With 100 topics of 1,000 rows under `cosine`, two of three such deletes gave 0.82 and 0.93, from the removal of the rows on.

**Cause.** All lists of the topic became small, and were merged in one step. None could take the rows of another, so each row moved to the list of some other topic.
The first round of a search then found 42 to 82% of its hits.

**Fix.** Small lists are merged one at a time. A list with at least 8 primary rows is kept if every other centroid is much farther from its centroid than those rows are.
The same three deletes then give at least 0.997. A topic with fewer rows is still scattered, and so are those in indexes that were saved earlier.

**Cost.** Small topics keep a list each, and merges use a thread pool less well. Neither was measured.

**Test.** `the_first_round_finds_the_rest_of_a_topic_that_has_lost_most_of_its_rows`.
