/**
 * What chassis controllers tell input controllers about installs. An input controller asks {@link
 * Installs}.
 */
package dev.tern.confirm;
