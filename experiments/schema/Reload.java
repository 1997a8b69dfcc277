package dev.tern.config;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Loads each image in a folder, and prints a digest of it as this build writes it: FOLDER. */
public final class Reload {
  public static void main(String[] args) throws Exception {
    try (var files = Files.list(Path.of(args[0]))) {
      for (Path file : files.sorted().toList()) {
        var machine = new ConfigMachine();
        try (var in = Files.newInputStream(file)) {
          machine.load(in);
        }
        var image = new ByteArrayOutputStream();
        machine.capture().writeTo(image);
        byte[] digest = MessageDigest.getInstance("SHA-256").digest(image.toByteArray());
        System.out.println(file.getFileName() + " " + HexFormat.of().formatHex(digest));
      }
    }
  }
}
