"""A black-box check of Rowan's promises: records what clients send and receive while nodes fail, and checks it."""
