/** What the packet model knows and draws, a file for each. {@code Features} lists them. */
package dev.tern.system.model.features;
