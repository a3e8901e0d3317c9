# `node replace-disk` kept the incarnation in a node directory from before the first start

- **Found by** a model that tested 0.5.0: three replicas came back from such copies, and another lab read a stale value although their operators had declared the loss.
- **Cause:** the command took an unused store without `store-id` for proof that the node had never run, and changed nothing.
- **Fix:** it always formats the store for a new incarnation.
- **Cost:** a node that really never ran joins as a learner after that command.
- **Test:** `a_replacement_in_a_node_directory_from_before_the_first_start_changes_the_incarnation`. It replaces a test that required the old behaviour.
