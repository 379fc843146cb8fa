# Bug: some searches within tight groups of rows have a low recall

Status: open

An independent tester (a model) imported 40,000 MPNet rows, and then wrote 20 groups of 500 rows, each a center plus 0.05 times isotropic noise, at a cosine of about 0.998. Among 400 searches within the groups,
release 0.4.0 had a mean recall of 0.89. With [exact distances for such searches](../decisions/indexes/projected-codes.md#groups-of-similar-rows), two seeds had 0.993 and 0.982.
But 3 and 8 of the searches had a recall under 0.5, against a promised 0.2%. The cause was not traced. A group's rows may lie in lists that the search does not reach.
