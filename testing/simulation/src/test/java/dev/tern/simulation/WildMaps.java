package dev.tern.simulation;

import dev.tern.node.map.Layer;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Random;

/** Maps that no planner would make. Safety must not rest on the map, so any may follow any. */
final class WildMaps {
  private WildMaps() {}

  static ShardMap next(ShardMap map, Layer layer, Random random) {
    ShardMap next = map.numbered(map.number() + 1);
    if (layer == Layer.LOGICAL && random.nextInt(3) == 0) {
      var shards = new ArrayList<>(map.logical());
      shards.addAll(map.logical());
      return next.with(layer, shards.subList(0, 1 + random.nextInt(Math.min(shards.size(), 6))));
    }
    for (int edits = 1 + random.nextInt(4); edits > 0; edits--) {
      int shard = random.nextInt(map.shards(layer).size());
      next = next.with(layer, shard, edited(map, layer, next.shards(layer).get(shard), random));
    }
    return next;
  }

  private static ShardNodes edited(ShardMap map, Layer layer, ShardNodes copies, Random random) {
    var others = new ArrayList<>(map.nodes(layer).stream().map(ShardMap.Node::name).toList());
    others.removeAll(copies.holders());
    Collections.shuffle(others, random);
    boolean first = random.nextBoolean();
    int choice = random.nextInt(others.isEmpty() ? 2 : 8);
    ShardNodes.Move move = copies.move();
    if (move != null && random.nextBoolean()) {
      return copies.with(move.first(), move.heir());
    } else if (choice == 0) {
      return new ShardNodes(copies.second(), copies.first(), null);
    } else if (choice == 1) {
      return copies.at(!first) == null ? copies : copies.with(first, null);
    }
    return choice < 5
        ? copies.with(first, others.getFirst())
        : copies.with(new ShardNodes.Move(others.getFirst(), first, random.nextBoolean()));
  }
}
