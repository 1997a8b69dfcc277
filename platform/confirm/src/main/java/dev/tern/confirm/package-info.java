/** What chassis controllers tell input controllers about installs. */
package dev.tern.confirm;
