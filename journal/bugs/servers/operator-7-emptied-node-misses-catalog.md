# An emptied node could not find a replaced catalog

- **Found by:** an independent model-run test of the operator's commands.
- **Symptom:** A node with an empty `data/` never joined once the catalog's first three members were gone.
- **Cause:** Its `node.toml` named only those.
- **Fix:** The catalog's leader sends its members' addresses to every node that is not live, which also helps a node
  that was down during the replacements.
- **Cost:** One call per silent node every 5 s.
- **Test:** `test_emptied_node_finds_a_catalog_whose_members_have_all_been_replaced`
