package dev.tern.logical;

import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;

/** A lazy flat map. The iterator of {@code Stream.flatMap} would buffer each inner stream whole. */
final class FlatIterator<S, T> implements Iterator<T> {
  private final Iterator<S> sources;
  private final Function<S, Iterator<T>> expand;
  private Iterator<T> current = Collections.emptyIterator();

  FlatIterator(Iterator<S> sources, Function<S, Iterator<T>> expand) {
    this.sources = sources;
    this.expand = expand;
  }

  @Override
  public boolean hasNext() {
    while (!current.hasNext() && sources.hasNext()) {
      current = expand.apply(sources.next());
    }
    return current.hasNext();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return current.next();
  }
}
