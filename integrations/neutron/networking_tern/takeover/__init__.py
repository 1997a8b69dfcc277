"""For a cloud that comes from another backend, or goes back to it. All of this only reads."""
