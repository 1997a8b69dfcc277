package dev.tern.daemon;

import dev.tern.node.ClusterFile;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Json;
import dev.tern.node.NettyHost;
import dev.tern.node.http.AdminRoutes;
import dev.tern.node.map.MapLinks;
import dev.tern.node.map.MapPost;
import dev.tern.node.receipt.ReceiptKeeper;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The process around a logical or chassis controller. It keeps the receipts, and starts the
 * controller with the first map, and anew for one with another count of chassis shards.
 */
final class LowerNode {
  final NettyHost host;
  private final BiFunction<NettyHost, MapPost, AdminRoutes> starter;
  private final ReceiptKeeper receipts;
  private final MapLinks maps;
  private @Nullable NettyHost controllerHost;
  private volatile AdminRoutes controller;

  LowerNode(
      ClusterFile cluster,
      String name,
      @Nullable Path data,
      BiFunction<NettyHost, MapPost, AdminRoutes> starter) {
    this.starter = starter;
    controller =
        new AdminRoutes(
            () -> false, () -> Map.of("name", name, "ready", false, "group", 0), Optional::empty);
    host = new NettyHost(cluster, name);
    // The witness listens first, since an input controller asks each node that calls it.
    var links = new CompletableFuture<MapLinks>();
    receipts =
        ReceiptKeeper.start(
            host,
            cluster,
            name,
            data,
            input -> links.join().answeredAsFiled(input),
            leader -> links.join().calledBy(leader));
    maps = new MapLinks(host.newLoop("map"), cluster, name, this::start);
    links.complete(maps);
  }

  private void start(MapPost post) {
    if (controllerHost != null) {
      controllerHost.close();
    }
    controllerHost = host.another();
    controller = starter.apply(controllerHost, post);
  }

  AdminRoutes routes() {
    return new AdminRoutes(
        () -> maps.misfit() == null && controller.ready().getAsBoolean(),
        this::status,
        () -> host.stuckLoop().or(controller.stuckLoop()));
  }

  private ObjectNode status() {
    ObjectNode status = Json.MAPPER.valueToTree(controller.status().get());
    status.putPOJO(DiskTrouble.MEMBER, receipts.trouble());
    String misfit = maps.misfit();
    return misfit == null ? status : status.put("ready", false).put("detail", misfit);
  }
}
