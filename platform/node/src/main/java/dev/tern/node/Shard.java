package dev.tern.node;

/** One of a layer's shards. Tenants and switches belong to the shard given by their key. */
public record Shard(int index, int count) {
  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("there is no shard " + index + " of " + count);
    }
  }

  /** The index of the shard that owns the key. */
  public static int of(long key, int count) {
    return (int) (key % count);
  }

  public boolean owns(long key) {
    return of(key, count) == index;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
