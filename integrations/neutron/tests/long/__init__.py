"""Tests that take minutes, need Keystone, or judge a time."""
