# A node with a new disk refuses puts before it has asked for the tiers (open)

- **Found by** a model acting as tester, in 3 of 32 disk replacements. The refusals last under a second.
- **Cause, by reading:** the node starts with empty tiers, and can become the writer before another directory node answers.
- **No attempt in code, and no test.** A retryable refusal until the first query ends is untried.
