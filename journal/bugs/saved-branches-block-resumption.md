# A fork with two certified branches cannot be resumed

- **Found by** a model that tested forks with an accomplice.
- **How it showed:** After an owner and one accomplice had certified two branches, `evidence resume --force` kept failing in five of seven runs. In the other two, the honest replicas of the abandoned branch stayed stopped.
- **Cause:** A replica settles a certified head, and nothing replaces a settled log, so each fetch of the other branch fails its hash check.
- **Open.** No fix was tried. A replica would have to quarantine its copy once a valid resumption selects the other branch. The scenario passes if the second certificate is not delivered.
- **Test:** the scenario `resume_two_settled_branches`, an expected failure.
