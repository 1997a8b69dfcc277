package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Ports;
import dev.tern.launcher.Waiting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, from the PATH. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  /** Chromium does not remove its temporary files, so they go here. */
  private final Path scratch = Files.createTempDirectory("tern-browser");

  /** Selenium would choose any port that is free just now, such as a killed controller's. */
  private final Ports ports = Ports.reserve(1);

  Browser() throws IOException {
    var options = new ChromeOptions().setBinary(onPath("chromium").toFile());
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--window-size=1280,1100");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(onPath("chromedriver").toFile())
            .usingPort(ports.base())
            .withEnvironment(Map.of("TMPDIR", scratch.toString()));
    driver = new ChromeDriver(service.build(), options);
  }

  static boolean installed(String program) {
    return candidates(program).findAny().isPresent();
  }

  private static Path onPath(String program) {
    return candidates(program).findFirst().orElseThrow();
  }

  private static Stream<Path> candidates(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable);
  }

  /** Types into a field and presses Enter. */
  void enter(String selector, String text) {
    var field = driver.findElement(By.cssSelector(selector));
    field.clear();
    field.sendKeys(text, Keys.ENTER);
  }

  /** Saves the window in the module's target folder, for a person to look at. */
  void photograph(String name) throws IOException {
    Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** The visible text of an element, on one line. */
  String text(String selector) {
    return driver.findElement(By.cssSelector(selector)).getText().replaceAll("\\s+", " ");
  }

  void awaitText(String selector, String... parts) {
    boolean shown =
        Waiting.until(
            Duration.ofSeconds(60), () -> Stream.of(parts).allMatch(text(selector)::contains));
    assertThat(shown).as("%s in: %s", List.of(parts), text("body")).isTrue();
  }

  @Override
  public void close() {
    driver.quit();
    ports.close();
    // Its last processes may still be writing.
    Waiting.until(Duration.ofSeconds(10), () -> FileUtils.deleteQuietly(scratch.toFile()));
  }
}
