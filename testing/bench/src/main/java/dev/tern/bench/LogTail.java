package dev.tern.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.launcher.LocalCluster;
import dev.tern.node.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What a switch logs after some moment. */
record LogTail(Path file, long offset) {
  /** More than a boot line takes, and less than that and a bundle's. */
  private static final int BOOT_LINE_BYTES = 64;

  static List<LogTail> of(LocalCluster cluster) {
    return cluster.switchLogs().values().stream()
        .map(file -> new LogTail(file, file.toFile().length()))
        .toList();
  }

  boolean hasBundle() {
    return file.toFile().length() > offset + BOOT_LINE_BYTES;
  }

  private static long bitsIn(String hex) {
    return hex.chars().map(HexFormat::fromHexDigit).map(Integer::bitCount).sum();
  }

  /** How many rules were added or deleted. */
  long rules() {
    try (InputStream log = Files.newInputStream(file)) {
      log.skipNBytes(offset);
      String tail = new String(log.readAllBytes(), UTF_8);
      return tail.substring(0, tail.lastIndexOf('\n') + 1)
          .lines()
          .map(Json.MAPPER::readTree)
          .flatMap(line -> Stream.of(line.path("add"), line.path("del")))
          .flatMap(JsonNode::valueStream)
          .mapToLong(entry -> entry.isArray() ? bitsIn(entry.path(1).asString()) : 1)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
