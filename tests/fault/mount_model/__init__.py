"""Seeded calls on two mounts of one volume, and the rules that their results must follow. See test_mount_model.py."""
