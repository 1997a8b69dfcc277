package dev.tern.config;

import dev.tern.stream.Position;

/** Everything that the log determines. A restore replaces it whole. */
final class State {
  final Store store = new Store();
  final Numbers numbers = new Numbers();
  final Tombstones tombstones = new Tombstones();
  final Tokens tokens = new Tokens();
  final Answers answers = new Answers();
  Position position = new Position(0, 0, 0);

  /** The count of accepted changes. */
  long revision;

  Transaction begin(Access access) {
    return new Transaction(store, numbers, access, position.group() + 1, revision + 1);
  }
}
