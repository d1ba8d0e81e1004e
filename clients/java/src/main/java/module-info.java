/** A client of Velocity for scorers. A call returns by its deadline, with whatever isn't ready flagged. */
module com.example.velocity {
  exports com.example.velocity;
}
